{{- /* A pod reads its machine's zone before it starts. The server's own container gets no token. */}}
{{- if and .Values.node.replicas (not .Values.trial) }}
{{- $name := printf "hushdex:%s:%s" .Release.Namespace .Release.Name }}
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ quote $name }}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ quote $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ quote $name }}}
subjects:
  {{- range list "catalog" "ingest" "node" "front" }}
  - {kind: ServiceAccount, namespace: {{ quote $.Release.Namespace }}, name: {{ $.Release.Name }}-{{ . }}}
  {{- end }}
{{- end }}
