{{- $roles := include "hushdex.roles" . | splitList " " }}
{{- range $name, $role := dict "find" (ternary "front" "node" (has "front" $roles)) "announce" "ingest" "relay" "relay" "gateway" "gateway" }}
{{- if has $role $roles }}
{{- $this := dict "root" $ "role" $role }}
{{- $own := get $.Values $role }}
{{- $type := $own.serviceType | default "ClusterIP" }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- include "hushdex.selector" $this | nindent 4 }}
spec:
  type: {{ $type }}
  {{- if ne $type "ClusterIP" }}
  {{- /* This keeps each client's address, by which it gets its share and is refused the metrics. */}}
  externalTrafficPolicy: Local
  {{- end }}
  selector: {{- include "hushdex.selector" $this | nindent 4 }}
  ports:
    - {{ if $own.tlsSecret }}{name: https, port: 443{{ else }}{name: http, port: 80{{ end }}, targetPort: http}
{{- end }}
{{- end }}
