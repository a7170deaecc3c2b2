{{- /* This file makes nothing. It refuses values that would give pods that cannot start, or would take data away. */}}
{{- $roles := include "hushdex.roles" . | splitList " " | compact }}
{{- if not $roles }}{{ fail "With node.replicas 0 the chart installs only a relay or a gateway, and neither has replicas." }}{{ end }}
{{- if gt (len .Release.Name) 44 }}{{ fail "The release's name may have at most 44 characters." }}{{ end }}
{{- if not (regexMatch "^[a-z][-a-z0-9]*$" .Release.Name) }}{{ fail "The release's name must begin with a letter and have no dot, since Services are named after it." }}{{ end }}
{{- if and .Values.archive.secret (not .Values.archive.url) }}{{ fail "archive.secret is set and archive.url is not, so nothing would be archived." }}{{ end }}
{{- if and .Values.prometheus.enabled (not .Values.prometheus.from) }}
  {{- fail "Set prometheus.from to the addresses that Prometheus may have, or the pods would refuse it." }}
{{- end }}

{{- $relay := .Values.relay.settings | default dict }}
{{- if and (has "relay" $roles) (not $relay.index) }}
  {{- fail "Set relay.settings.index to the index's URL. A relay protects readers only if someone other than that index's operator runs it." }}
{{- end }}
{{- if and (has "relay" $roles) (not (or .Values.relay.tlsSecret (get $relay "allow-plain-http"))) }}
  {{- fail "Set relay.tlsSecret or, behind a proxy that ends TLS, relay.settings.allow-plain-http." }}
{{- end }}
{{- $gateway := .Values.gateway.settings | default dict }}
{{- if and (has "gateway" $roles) (not (or .Values.node.replicas $gateway.index $gateway.relay)) }}
  {{- fail "With no nodes, set gateway.settings.index or gateway.settings.relay." }}
{{- end }}

{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace (print .Release.Name "-node") }}
  {{- if lt (int $.Values.node.replicas) (int .spec.replicas) }}
    {{- fail (printf "This would stop nodes that may hold data. First make the last ones spares, with `hushdex group drain` or `group replace`, and run `kubectl scale statefulset %s --replicas %d`." .metadata.name (int $.Values.node.replicas)) }}
  {{- end }}
{{- end }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace (print .Release.Name "-catalog") }}
  {{- if ne (int $.Values.catalog.replicas) (int .spec.replicas) }}
    {{- fail (printf "The catalog has %d members, and the chart cannot change that." (int .spec.replicas)) }}
  {{- end }}
{{- end }}
