{{- with get .Values.voterAddresses .Values.region }}
{{- $voters := list }}
{{- range $region, $addresses := $.Values.voterAddresses }}
{{- range $index, $address := $addresses }}
{{- $voters = append $voters (dict "name" (printf "%s-%d" $region (add1 $index)) "region" $region "address" $address) }}
{{- end }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata: {{- include "tidemark.metadata" (list $ "voter") | nindent 2 }}
data:
  {{- range $index, $_ := . }}
  {{- $name := printf "%s-%d" $.Values.region (add1 $index) }}
  {{ $.Release.Name }}-voter-{{ $index }}.toml: |
    cluster = {{ quote $.Values.cluster }}
    name = {{ quote $name }}
    data_dir = "/var/lib/tidemark/voter"
    listen = ":7460"
    http_listen = ":7461"
    tls = {ca_file = "{{ $name }}/ca.crt", cert_file = "{{ $name }}/tls.crt", key_file = "{{ $name }}/tls.key"}
    voters = [
      {{- range $voters }}
      {name = {{ quote .name }}, region = {{ quote .region }}, address = {{ quote .address }}},
      {{- end }}
    ]
    {{- $.Values.voter.settings | nindent 4 }}
  {{- end }}
{{- end }}
