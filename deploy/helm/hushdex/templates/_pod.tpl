{{/* What every pod has. This takes the chart's context. */}}
{{- define "hushdex.podBasics" -}}
automountServiceAccountToken: false
enableServiceLinks: false
{{- with .Values.imagePullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* What every container has. This takes the chart's context. */}}
{{- define "hushdex.containerBasics" -}}
image: {{ required "Set image to the one that you have built from deploy/Dockerfile." .Values.image | quote }}
command: [/hushdex]
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* Nodes and fronts see lookups, the index's other roles see plaintext, and no machine may see both. */}}
{{- define "hushdex.keepSidesApart" -}}
{{- if not (or .root.Values.trial (has .role (list "relay" "gateway"))) -}}
affinity:
  nodeAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      nodeSelectorTerms:
        - matchExpressions:
            - {key: hushdex/side, operator: {{ ternary "In" "NotIn" (has .role (list "node" "front")) }}, values: [read]}
{{- end -}}
{{- end }}

{{- define "hushdex.machines" -}}
nodeSelector: {{ .nodeSelector | default dict | toJson }}
tolerations: {{ .tolerations | default list | toJson }}
{{- end }}

{{/* A server's command line: the chart's flags, and over those the role's settings. A mistyped one then stops its pod, where a variable would not. */}}
{{- define "hushdex.args" -}}
{{- $values := .root.Values }}
{{- $own := get $values .role }}
{{- $given := $own.settings | default dict }}
{{- $port := include "hushdex.port" . | int }}
{{- $flags := dict "listen" (printf ":%d" $port) "log-format" "json" }}
{{- if $own.storage }}
  {{- /* The top of a volume may hold lost+found, and a new process wants an empty folder. */}}
  {{- $_ := merge $flags (dict "name" "$(POD)" "advertise" (print "$(POD)." (include "hushdex.domain" .)) "mesh" (printf ":%d" (add1 $port))
    "dir" "/data/hushdex" "credentials" "/credentials" "catalog" (include "hushdex.members" .root)) }}
  {{- if not $values.trial }}{{ $_ := set $flags "config" "/zone/zone.yaml" }}{{ end }}
{{- end }}
{{- range $name := list "name" "dir" "listen" "mesh" "credentials" "catalog" "config" "zone" "check" }}
  {{- if hasKey $given $name }}{{ fail (printf "%s.settings.%s: the chart sets that itself." $.role $name) }}{{ end }}
{{- end }}
{{- if and $values.archive.url (has .role (list "catalog" "node")) }}{{ $_ := set $flags "archive" $values.archive.url }}{{ end }}
{{- if not (has .role (list "catalog" "ingest")) }}{{ $_ := set $flags "metrics-allow" $values.prometheus.from }}{{ end }}
{{- /* A Service drops a pod as soon as it is deleted, whatever its probes say, and every machine must hear of that. */}}
{{- if has .role (list "node" "front") }}{{ $_ := set $flags "stop-delay" "5s" }}{{ end }}
{{- if $own.tlsSecret }}{{ $_ := merge $flags (dict "tls-cert" "/tls/tls.crt" "tls-key" "/tls/tls.key") }}{{ end }}
{{- if and (eq .role "gateway") (not (or $given.index $given.relay)) }}
  {{- $node := dict "root" .root "role" "node" }}
  {{- $urls := list }}
  {{- range $i := until 3 }}{{ $urls = append $urls (printf "http://%s-%d.%s:7400" (include "hushdex.name" $node) $i (include "hushdex.domain" $node)) }}{{ end }}
  {{- $_ := set $flags "index" $urls }}
{{- end }}
{{- range $name, $value := $given }}{{ $_ := set $flags $name $value }}{{ end -}}
- {{ .role }}
{{- range $name, $value := $flags }}
{{- range $item := ternary $value (list $value) (kindIs "slice" $value) }}
{{- /* Helm reads every number as a float, and would print a million as 1e+06. */}}
- {{ printf "--%s=%s" $name (ternary (toJson $item) (toString $item) (kindIs "float64" $item)) | quote }}
{{- end }}
{{- end }}
{{- end }}

{{/* The template of a server's pod. */}}
{{- define "hushdex.pod" -}}
{{- $values := .root.Values }}
{{- $own := get $values .role }}
{{- $port := include "hushdex.port" . | int }}
{{- $zoned := and $own.storage (not $values.trial) }}
{{- $holdsData := has .role (list "catalog" "node") }}
{{- $scheme := ternary "HTTPS" "HTTP" (not (empty $own.tlsSecret)) -}}
metadata:
  labels:
    {{- include "hushdex.selector" . | nindent 4 }}
  annotations: {{ $own.podAnnotations | default dict | toJson }}
spec:
  {{- include "hushdex.podBasics" .root | nindent 2 }}
  {{- include "hushdex.machines" $own | nindent 2 }}
  {{- include "hushdex.keepSidesApart" . | nindent 2 }}
  {{- if $own.storage }}
  serviceAccountName: {{ include "hushdex.name" . }}
  {{- end }}
  terminationGracePeriodSeconds: 40
  {{- if not $values.trial }}
  topologySpreadConstraints:
    - topologyKey: topology.kubernetes.io/zone
      maxSkew: 1
      {{- if $holdsData }}
      minDomains: 3
      {{- end }}
      whenUnsatisfiable: {{ ternary "DoNotSchedule" "ScheduleAnyway" $holdsData }}
      labelSelector:
        matchLabels: {{- include "hushdex.selector" . | nindent 10 }}
    - topologyKey: kubernetes.io/hostname
      maxSkew: 1
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels: {{- include "hushdex.selector" . | nindent 10 }}
  {{- end }}
  {{- if $zoned }}
  initContainers:
    - name: zone
      {{- include "hushdex.containerBasics" .root | nindent 6 }}
      args: [kubernetes-zone, $(MACHINE), /zone/zone.yaml, --account=/account]
      env:
        - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
      resources: {requests: {cpu: 100m, memory: 128Mi}, limits: {memory: 128Mi}}
      volumeMounts:
        - {name: zone, mountPath: /zone}
        - {name: account, mountPath: /account, readOnly: true}
  {{- end }}
  containers:
    - name: hushdex
      {{- include "hushdex.containerBasics" .root | nindent 6 }}
      args: {{- include "hushdex.args" . | nindent 8 }}
      env:
        - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        {{- if eq .role "catalog" }}
        - {name: HUSHDEX_NODES, valueFrom: {configMapKeyRef: {name: {{ include "hushdex.name" . }}, key: nodes}}}
        {{- end }}
      {{- if and $holdsData $values.archive.secret }}
      envFrom:
        - secretRef: {name: {{ $values.archive.secret | quote }}}
      {{- end }}
      ports:
        - {name: http, containerPort: {{ $port }}}
        {{- if $own.storage }}
        - {name: mesh, containerPort: {{ add1 $port }}}
        {{- end }}
      resources:
        requests: {cpu: {{ $own.cpu | quote }}, memory: {{ $own.memory | quote }}}
        limits: {memory: {{ $own.memory | quote }}}
      {{- /* A large folder may take long to open. A busy server answers probes after lookups, and a restart would only add to the load. */}}
      startupProbe:
        httpGet: {path: /health, port: http, scheme: {{ $scheme }}}
        periodSeconds: 2
        failureThreshold: 1800
      livenessProbe:
        httpGet: {path: /health, port: http, scheme: {{ $scheme }}}
        periodSeconds: 20
        timeoutSeconds: 15
        failureThreshold: 15
      readinessProbe:
        httpGet: {path: /ready, port: http, scheme: {{ $scheme }}}
        {{- if $own.storage }}
        {{- /* Others reach this pod by its name, which may lead to its last address for so long, once DNS has heard of it. The next pod must not stop before then. */}}
        {{- /* `hushdex can-stop` gives the name of a node or front twice that time, for readers' resolvers. */}}
        initialDelaySeconds: {{ mul (add $values.dnsCacheSeconds 3) (ternary 2 1 (has .role (list "node" "front"))) }}
        {{- end }}
        periodSeconds: 2
        timeoutSeconds: 10
        failureThreshold: 3
      {{- if has .role (list "ingest" "relay" "gateway") }}
      lifecycle:
        preStop: {sleep: {seconds: 5}}
      {{- end }}
      volumeMounts:
        {{- if $own.storage }}
        - {name: data, mountPath: /data}
        - {name: credential, mountPath: /credentials/{{ ternary "node" .role (eq .role "front") }}, readOnly: true}
        {{- end }}
        {{- if $zoned }}
        - {name: zone, mountPath: /zone, readOnly: true}
        {{- end }}
        {{- if $own.tlsSecret }}
        - {name: tls, mountPath: /tls, readOnly: true}
        {{- end }}
  volumes:
    {{- if $own.storage }}
    - {name: credential, secret: {secretName: {{ include "hushdex.credential" . | quote }}, defaultMode: 288}}
    {{- end }}
    {{- if $zoned }}
    - {name: zone, emptyDir: {}}
    - name: account
      projected:
        sources:
          - serviceAccountToken: {path: token, expirationSeconds: 600}
          - configMap: {name: kube-root-ca.crt}
    {{- end }}
    {{- if $own.tlsSecret }}
    - {name: tls, secret: {secretName: {{ $own.tlsSecret | quote }}, defaultMode: 288}}
    {{- end }}
{{- end }}

{{/* A StatefulSet's claim of a volume. This takes "root" and "size". */}}
{{- define "hushdex.claim" -}}
volumeClaimTemplates:
  - metadata: {name: data}
    spec:
      accessModes: [ReadWriteOnce]
      {{- with .root.Values.storageClass }}
      storageClassName: {{ quote . }}
      {{- end }}
      resources: {requests: {storage: {{ quote .size }}}}
{{- end }}
