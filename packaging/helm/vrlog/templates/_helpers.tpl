{{- define "vrlog.labels" -}}
app.kubernetes.io/name: vrlog
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "vrlog.nodeLabels" -}}
{{ include "vrlog.labels" . }}
app.kubernetes.io/component: node
{{- end }}

{{/*
It omits the cluster domain. A pod's own /etc/hosts has the full name, so only this form makes a
node ask the name servers that its clients ask.
*/}}
{{- define "vrlog.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{/* The argument is a list of the root context, a port and a list of node IDs. */}}
{{- define "vrlog.addresses" -}}
{{- $root := first . }}
{{- $port := index . 1 }}
{{- range $index, $id := last . }}
{{- if $index }},{{ end }}{{ $root.Release.Name }}-{{ $id }}.{{ include "vrlog.domain" $root }}:{{ $port }}
{{- end }}
{{- end }}

{{- define "vrlog.image" -}}
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
{{- end }}

{{- define "vrlog.podSettings" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  # A change of every file's owner would invalidate the witness.
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "vrlog.containerSecurity" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  runAsNonRoot: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* What `vrlog` needs to call the admin API. */}}
{{- define "vrlog.tlsVariables" -}}
{{- if .Values.tls.secretName -}}
- name: VRLOG_TLS_CA_FILE
  value: /etc/vrlog-tls/ca.crt
- name: VRLOG_TLS_CERTIFICATE_FILE
  value: /etc/vrlog-tls/admin.crt
{{- end }}
{{- end }}

{{- define "vrlog.tlsMount" -}}
{{- if .Values.tls.secretName -}}
- {name: tls, mountPath: /etc/vrlog-tls, readOnly: true}
{{- end }}
{{- end }}

{{- define "vrlog.tlsVolume" -}}
{{- if .Values.tls.secretName -}}
- name: tls
  # 0440: a node refuses a key that every user can read.
  secret: {secretName: {{ .Values.tls.secretName | quote }}, defaultMode: 288}
{{- end }}
{{- end }}

{{- define "vrlog.config" -}}
{{- if not (or .Values.tls.secretName .Values.insecure) }}
{{- fail "set tls.secretName, or insecure=true to run without TLS and authentication" }}
{{- end -}}
data_directory = "/var/lib/vrlog/data"
seeds = {{ include "vrlog.addresses" (list . 9093 (list 1 2 3)) | splitList "," | toJson }}
kafka_listen_address = "0.0.0.0:9092"
peer_listen_address = "0.0.0.0:9093"
admin_listen_address = "0.0.0.0:9094"
{{- if .Values.tls.secretName }}
tls_ca_file = "/etc/vrlog-tls/ca.crt"
{{- end }}
{{- if .Values.insecure }}
insecure = true
{{- end }}
{{- range $name, $value := .Values.settings }}
{{ $name }} = {{ toJson $value }}
{{- end }}
{{- end }}
