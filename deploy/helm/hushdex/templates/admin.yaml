{{- define "hushdex.adminContainer" -}}
name: hushdex
{{ include "hushdex.containerBasics" . }}
env:
  - {name: HUSHDEX_CATALOG, value: {{ include "hushdex.members" . | quote }}}
  - {name: HUSHDEX_CREDENTIALS, value: /credentials}
resources: {requests: {cpu: 100m, memory: 256Mi}, limits: {memory: 2Gi}}
{{- end }}

{{- if .Values.node.replicas }}
{{- $this := dict "root" . "role" "admin" }}
{{- $name := include "hushdex.name" $this }}
# Operator commands run in this pod. Its volume keeps the file `orders`, which they write beside their credential.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "hushdex.selector" $this | nindent 4 }}
spec:
  serviceName: {{ $name }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "hushdex.selector" $this | nindent 6 }}
  {{- include "hushdex.claim" (dict "root" . "size" "1Gi") | nindent 2 }}
  template:
    metadata:
      labels:
        {{- include "hushdex.selector" $this | nindent 8 }}
    spec:
      {{- include "hushdex.podBasics" . | nindent 6 }}
      {{- include "hushdex.machines" .Values.catalog | nindent 6 }}
      {{- include "hushdex.keepSidesApart" $this | nindent 6 }}
      containers:
        - {{ include "hushdex.adminContainer" . | nindent 10 | trim }}
          args: [status, --listen=127.0.0.1:7430]
          volumeMounts:
            - {name: data, mountPath: /credentials/admin}
            - {name: tmp, mountPath: /tmp}
            {{- range list "ca.pem" "cert.pem" "key.pem" }}
            - {name: credential, mountPath: /credentials/admin/{{ . }}, subPath: {{ . }}, readOnly: true}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: credential, secret: {secretName: {{ include "hushdex.credential" $this | quote }}, defaultMode: 288}}
---
# A StatefulSet restarts its last pod even while an earlier one is down. So an upgrade begins only if status finds no problem.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-check
  annotations:
    helm.sh/hook: pre-upgrade
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  activeDeadlineSeconds: 240
  template:
    metadata:
      labels:
        {{- include "hushdex.selector" (dict "root" . "role" "check") | nindent 8 }}
    spec:
      restartPolicy: Never
      {{- include "hushdex.podBasics" . | nindent 6 }}
      {{- include "hushdex.machines" .Values.catalog | nindent 6 }}
      {{- include "hushdex.keepSidesApart" $this | nindent 6 }}
      containers:
        - {{ include "hushdex.adminContainer" . | nindent 10 | trim }}
          args: [status]
          volumeMounts:
            - {name: credential, mountPath: /credentials/admin, readOnly: true}
      volumes:
        - {name: credential, secret: {secretName: {{ include "hushdex.credential" $this | quote }}, defaultMode: 288}}
{{- end }}
