{{- range $role := include "hushdex.roles" . | splitList " " | compact }}
{{- $this := dict "root" $ "role" $role }}
{{- $own := get $.Values $role }}
{{- $name := include "hushdex.name" $this }}
---
apiVersion: apps/v1
kind: {{ ternary "StatefulSet" "Deployment" (hasKey $own "storage") }}
metadata:
  name: {{ $name }}
  labels: {{- include "hushdex.selector" $this | nindent 4 }}
spec:
  replicas: {{ int $own.replicas }}
  selector:
    matchLabels: {{- include "hushdex.selector" $this | nindent 6 }}
  {{- if $own.storage }}
  serviceName: {{ $name }}
  {{- /* No member or node is ready before others run, so none may wait for its turn. An upgrade still takes one at a time. */}}
  podManagementPolicy: Parallel
  {{- include "hushdex.claim" (dict "root" $ "size" $own.storage) | nindent 2 }}
  {{- else }}
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  {{- end }}
  template: {{- include "hushdex.pod" $this | nindent 4 }}
{{- if gt (int $own.replicas) 1 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- include "hushdex.selector" $this | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "hushdex.selector" $this | nindent 6 }}
{{- end }}
{{- if $own.storage }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "hushdex.selector" $this | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "hushdex.selector" $this | nindent 4 }}
  ports:
    - {name: http, port: {{ include "hushdex.port" $this }}}
    - {name: mesh, port: {{ include "hushdex.port" $this | add1 }}}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  labels: {{- include "hushdex.selector" $this | nindent 4 }}
automountServiceAccountToken: false
{{- end }}
{{- end }}
{{- if .Values.node.replicas }}
---
# Only a new cluster needs this number. In the members' pods it would restart them whenever a node is added.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-catalog
data:
  nodes: {{ int .Values.node.replicas | quote }}
{{- end }}
