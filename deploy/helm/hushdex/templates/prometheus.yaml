{{- if .Values.prometheus.enabled }}
{{- range $role := include "hushdex.roles" . | splitList " " | compact }}
{{- $this := dict "root" $ "role" $role }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ include "hushdex.name" $this }}
  labels: {{ toJson $.Values.prometheus.labels }}
spec:
  selector:
    matchLabels: {{- include "hushdex.selector" $this | nindent 6 }}
  podMetricsEndpoints:
    - port: http
      interval: 15s
      {{- if (get $.Values $role).tlsSecret }}
      {{- /* The certificate is for a public name, and Prometheus asks a pod's address. It sends no secret. */}}
      scheme: https
      tlsConfig: {insecureSkipVerify: true}
      {{- end }}
      relabelings:
        - {action: replace, targetLabel: job, replacement: hushdex-{{ $role }}}
        - {action: replace, targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
{{- end }}
{{- if .Values.node.replicas }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ quote .Release.Name }}
  labels: {{ toJson .Values.prometheus.labels }}
spec: {{- .Files.Get "alerts.yml" | nindent 2 }}
{{- end }}
{{- end }}
