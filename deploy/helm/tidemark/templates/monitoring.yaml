{{- if and .Values.monitoring.enabled (not .Values.voter.setup) }}
{{- $secretName := print .Release.Name "-monitor" }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: tidemark, app.kubernetes.io/instance: {{ .Release.Name }}}
  podMetricsEndpoints:
    - port: https
      scheme: https
      interval: {{ .Values.monitoring.interval }}
      tlsConfig:
        serverName: {{ quote .Values.monitoring.serverName }}
        ca: {secret: {name: {{ $secretName }}, key: ca.crt}}
        cert: {secret: {name: {{ $secretName }}, key: tls.crt}}
        keySecret: {name: {{ $secretName }}, key: tls.key}
      relabelings:
        - {targetLabel: job, replacement: tidemark} # As deploy/prometheus/alerts.yaml expects.
    - port: monitor
      interval: {{ .Values.monitoring.interval }}
      relabelings:
        - {sourceLabels: [__meta_kubernetes_pod_label_app_kubernetes_io_component], targetLabel: job, replacement: tidemark-$1}
{{- end }}
