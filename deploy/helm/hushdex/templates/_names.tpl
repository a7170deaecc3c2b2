{{/* Templates that concern one role take a dict of "root", the chart's context, and "role". */}}

{{- define "hushdex.name" -}}
{{ .root.Release.Name }}-{{ .role }}
{{- end }}

{{- define "hushdex.selector" -}}
app.kubernetes.io/name: hushdex
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* The roles that have pods, with spaces between. This takes the chart's context. */}}
{{- define "hushdex.roles" -}}
{{- $roles := ternary (list "catalog" "ingest" "node" "front" "relay" "gateway") (list "relay" "gateway") (gt (int .Values.node.replicas) 0) -}}
{{- range $roles }}{{ if gt (int (get $.Values .).replicas) 0 }}{{ . }} {{ end }}{{ end -}}
{{- end }}

{{/* A role's HTTP port. The next one is its mesh port. */}}
{{- define "hushdex.port" -}}
{{ get (dict "catalog" 7420 "ingest" 7410 "node" 7400 "front" 7400 "relay" 7380 "gateway" 7390) .role }}
{{- end }}

{{/* What follows the name of a role's pod in DNS. The pods' search path adds the cluster's own domain. */}}
{{- define "hushdex.domain" -}}
{{ include "hushdex.name" . }}.{{ .root.Release.Namespace }}.svc
{{- end }}

{{/* The members' mesh addresses, with commas between. This takes the chart's context. */}}
{{- define "hushdex.members" -}}
{{- $catalog := dict "root" . "role" "catalog" -}}
{{- range $i := until (int .Values.catalog.replicas) -}}
{{ if $i }},{{ end }}{{ include "hushdex.name" $catalog }}-{{ $i }}.{{ include "hushdex.domain" $catalog }}:7421
{{- end -}}
{{- end }}

{{- define "hushdex.credential" -}}
{{ .root.Values.credentials | default .root.Release.Name }}-{{ ternary "node" .role (eq .role "front") }}
{{- end }}
