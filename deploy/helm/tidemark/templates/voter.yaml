{{- $addresses := get .Values.voterAddresses .Values.region }}
{{- if and $addresses (not .Values.voter.setup) }}
{{- $component := list . "voter" }}
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "tidemark.metadata" $component | nindent 2 }}
spec:
  replicas: {{ len $addresses }}
  serviceName: {{ .Release.Name }}-voter
  podManagementPolicy: Parallel # No voter is ready before all run.
  selector:
    matchLabels: {{- include "tidemark.labels" $component | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tidemark.labels" $component | nindent 8 }}
      annotations:
        tidemark/config-digest: {{ include (print .Template.BasePath "/voter-config.yaml") . | sha256sum }}
    spec:
      {{- include "tidemark.voterPodSettings" . | nindent 6 }}
      containers:
        - name: voter
          {{- include "tidemark.containerSettings" $component | nindent 10 }}
          args: [voter, "--config=/etc/tidemark/$(POD_NAME).toml", --idle-if-retired, --log-json]
          {{- include "tidemark.nodePorts" . | nindent 10 }}
          # A disruption budget sees only its own region. With all-voters, a voter that is missing in any region exhausts every budget.
          readinessProbe:
            httpGet: {path: "/readyz?strict&all-voters", port: https, scheme: HTTPS}
            periodSeconds: 1
            failureThreshold: 1
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: config, mountPath: /etc/tidemark, readOnly: true}
            {{- if .Values.voter.hostSharedMemory }}
            - {name: shared-memory, mountPath: /dev/shm}
            {{- end }}
      volumes:
        - {{ include "tidemark.voterVolume" . | nindent 10 | trim }}
        {{- if .Values.voter.hostSharedMemory }}
        - {name: shared-memory, hostPath: {path: /dev/shm, type: Directory}}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "tidemark.voterClaim" . | nindent 8 }}
---
{{ include "tidemark.disruptionBudget" $component }}
---
apiVersion: v1
kind: Service
metadata: {{- include "tidemark.metadata" $component | nindent 2 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tidemark.labels" $component | nindent 4 }}
  ports:
    - {name: grpc, port: 7460}
{{- range $index, $_ := $addresses }}
{{- $name := printf "%s-%d" $.Values.region (add1 $index) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-voter-{{ $name }}
  labels: {{- include "tidemark.labels" $component | nindent 4 }}
  annotations: {{- tpl (toYaml $.Values.voter.service.annotations) (dict "voterName" $name "Template" $.Template) | nindent 4 }}
spec:
  type: {{ $.Values.voter.service.type }}
  publishNotReadyAddresses: true # A voter becomes ready through its peers.
  selector: {statefulset.kubernetes.io/pod-name: {{ $.Release.Name }}-voter-{{ $index }}}
  ports:
    - {name: grpc, port: 7460}
    - {name: datagrams, port: 7460, protocol: UDP}
{{- end }}
{{- end }}
