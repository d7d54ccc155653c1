{{- /* The helpers that take a list expect the root context and the name of a component, which is also its key in the values. */ -}}

{{- define "tidemark.labels" -}}
app.kubernetes.io/name: tidemark
app.kubernetes.io/instance: {{ (index . 0).Release.Name }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end -}}

{{- define "tidemark.metadata" -}}
name: {{ (index . 0).Release.Name }}-{{ index . 1 }}
labels: {{- include "tidemark.labels" . | nindent 2 }}
{{- end -}}

{{- define "tidemark.podSettings" -}}
{{- $root := index . 0 -}}
{{- $values := get $root.Values (index . 1) -}}
enableServiceLinks: false
automountServiceAccountToken: {{ eq (index . 1) "remover" }}
imagePullSecrets: {{ toJson $root.Values.imagePullSecrets }}
nodeSelector: {{ toJson $values.nodeSelector }}
tolerations: {{ toJson $values.tolerations }}
securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
{{- end -}}

{{- define "tidemark.containerSettings" -}}
{{- $root := index . 0 -}}
image: {{ quote $root.Values.image }}
resources: {{ toJson (get $root.Values (index . 1)).resources }}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
env:
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: POD_UID, valueFrom: {fieldRef: {fieldPath: metadata.uid}}}
  - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
{{- end -}}

{{- define "tidemark.spreadPods" -}}
topologySpreadConstraints:
  - maxSkew: 1
    topologyKey: kubernetes.io/hostname
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "tidemark.labels" . | nindent 8 }}
{{- end -}}

{{- define "tidemark.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "tidemark.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tidemark.labels" . | nindent 6 }}
{{- end -}}

{{- define "tidemark.tlsVolume" -}}
{name: tls, secret: {secretName: {{ (index . 0).Release.Name }}-{{ index . 1 }}, defaultMode: 0440}}
{{- end -}}

{{- define "tidemark.tlsMount" -}}
{name: tls, mountPath: /etc/tidemark/tls, readOnly: true}
{{- end -}}

{{- define "tidemark.commonArgs" -}}
- --tls-ca=/etc/tidemark/tls/ca.crt
- --tls-cert=/etc/tidemark/tls/tls.crt
- --tls-key=/etc/tidemark/tls/tls.key
- --log-json
{{- end -}}

{{- /* The addresses of all voters, with those of this region first. */ -}}
{{- define "tidemark.voterEndpoints" -}}
{{- $addresses := get .Values.voterAddresses .Values.region | default list -}}
{{- range omit .Values.voterAddresses .Values.region }}{{ $addresses = concat $addresses . }}{{ end -}}
{{ join "," $addresses }}
{{- end -}}

{{- /* The replicas' Service, or else the voters. */ -}}
{{- define "tidemark.readEndpoints" -}}
{{ ternary (printf "%s-replica:7460" .Release.Name) (include "tidemark.voterEndpoints" .) .Values.replica.enabled }}
{{- end -}}

{{- define "tidemark.nodePorts" -}}
ports:
  - {name: grpc, containerPort: 7460}
  - {name: datagrams, containerPort: 7460, protocol: UDP}
  - {name: https, containerPort: 7461}
startupProbe: # A node answers nothing until it has recovered its store.
  httpGet: {path: /livez, port: https, scheme: HTTPS}
  periodSeconds: 1
  failureThreshold: 1800
livenessProbe:
  httpGet: {path: /livez, port: https, scheme: HTTPS}
  timeoutSeconds: 10
{{- end -}}

{{- /* The pod settings that the voters share with the Jobs of voter.setup, whose nodes decide where the volumes are. */ -}}
{{- define "tidemark.voterPodSettings" -}}
{{ include "tidemark.podSettings" (list . "voter") }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: {{ .Values.voter.topologyKey }}
        labelSelector:
          matchLabels: {{- include "tidemark.labels" (list . "voter") | nindent 12 }}
{{- end -}}

{{- define "tidemark.voterVolume" -}}
name: config
projected:
  defaultMode: 0440
  sources:
    - configMap: {name: {{ .Release.Name }}-voter}
    {{- range $index, $_ := get .Values.voterAddresses .Values.region }}
    {{- $name := printf "%s-%d" $.Values.region (add1 $index) }}
    - secret:
        name: {{ $.Release.Name }}-voter-{{ $name }}
        items:
          {{- range list "ca.crt" "tls.crt" "tls.key" }}
          - {key: {{ . }}, path: {{ $name }}/{{ . }}}
          {{- end }}
    {{- end }}
{{- end -}}

{{- define "tidemark.voterClaim" -}}
accessModes: [ReadWriteOnce]
resources: {requests: {storage: {{ .Values.voter.storage.size }}}}
{{- with .Values.voter.storage.className }}
storageClassName: {{ . }}
{{- end }}
{{- end -}}
