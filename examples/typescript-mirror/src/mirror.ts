// A mirror after docs/subscribe-protocol.md, with one stream at a time.
// It copies every value again for each stream, and takes no deltas.
import { setTimeout as sleep } from "node:timers/promises";
import { type ChannelCredentials, Client, type ClientDuplexStream, type ServiceError, status } from "@grpc/grpc-js";
import {
  type MirrorRecord,
  type Position,
  type SnapshotStart,
  type SubscribeRequest,
  type SubscribeResponse,
  subscribeMethod,
} from "./protocol.js";
import { MirrorState, type ReadResult, readClock } from "./state.js";

const maxHeartbeatIntervalMs = 1000;
const silenceTimeoutMs = 3000;
const staleTimeoutMs = 2500;
const maxReconnectDelayMs = 1000;

type Stream = ClientDuplexStream<SubscribeRequest, SubscribeResponse>;

export class Mirror {
  private readonly prefixes: Buffer[];
  private readonly state: MirrorState;
  private cluster: SnapshotStart | undefined;
  private stream: Stream | undefined;
  private isClosed = false;
  private readonly completion: Promise<void>;

  /** Connects in the background. Reads fail until the first snapshot has arrived. */
  constructor(
    private readonly endpoints: string[],
    private readonly credentials: ChannelCredentials,
    prefixes: string[],
  ) {
    this.prefixes = prefixes.map((prefix) => Buffer.from(prefix));
    this.state = new MirrorState(this.prefixes);
    this.completion = this.followEndpoints();
  }

  /** Throws if the mirror has no lease, or may not answer for key. */
  readKey(key: string): ReadResult {
    return this.state.readKey(Buffer.from(key));
  }

  async closeMirror(): Promise<void> {
    this.isClosed = true;
    this.surrenderLease("the mirror is closed");
    await this.completion;
  }

  /** The lease is dropped first, because the node may confirm a write as soon as it has the surrender. */
  private surrenderLease(reason: string): void {
    this.state.dropLease(reason);
    this.stream?.end({ surrender: true });
    this.stream = undefined;
  }

  private async followEndpoints(): Promise<void> {
    for (let index = Math.floor(Math.random() * this.endpoints.length); !this.isClosed; index++) {
      const endpoint = this.endpoints[index % this.endpoints.length];
      const client = new Client(endpoint, this.credentials);
      try {
        await this.followStream(client);
      } catch (error) {
        console.error(`the stream to ${endpoint} has ended: ${error}`);
        if ((error as ServiceError).code === status.PERMISSION_DENIED) {
          this.state.dropLease(String(error));
        }
      }
      client.close();
      this.state.staleReason = "the mirror has no stream";
      await sleep(this.isClosed ? 0 : Math.random() * maxReconnectDelayMs);
    }
  }

  private async followStream(client: Client): Promise<void> {
    const { path, requestSerialize, responseDeserialize } = subscribeMethod;
    const stream: Stream = client.makeBidiStreamRequest(path, requestSerialize, responseDeserialize);
    let applied: Position | undefined;
    let snapshot: SnapshotStart | null = null;
    let staged: MirrorRecord[] = [];
    let heartbeatTime = readClock();
    let liveTime = heartbeatTime;
    let heartbeatTimer: NodeJS.Timeout | undefined;
    const scheduleHeartbeat = (intervalMs: number): void => {
      clearTimeout(heartbeatTimer);
      heartbeatTimer = setTimeout(sendHeartbeat, Math.max(0, heartbeatTime + intervalMs - readClock()));
    };
    const sendHeartbeat = (): void => {
      heartbeatTime = readClock();
      this.stream?.write({ heartbeatTime, applied, digest: applied && this.state.getDigest() });
      scheduleHeartbeat(maxHeartbeatIntervalMs);
    };
    const silenceTimer = setTimeout(() => stream.cancel(), silenceTimeoutMs);

    this.stream = stream;
    stream.write({ start: { prefixes: this.prefixes, position: this.state.position, ...this.cluster }, heartbeatTime });
    scheduleHeartbeat(maxHeartbeatIntervalMs);
    try {
      for await (const response of stream as AsyncIterable<SubscribeResponse>) {
        if (this.stream === undefined) {
          continue; // After a surrender, no response may renew the lease.
        }
        silenceTimer.refresh();
        if (response.snapshot !== null) {
          [snapshot, staged] = [response.snapshot, []];
        }
        staged.push(...response.records);
        if (response.commit !== null) {
          if (snapshot !== null && snapshot.clusterId !== this.cluster?.clusterId) {
            this.state.dropLease("the cluster was restored");
          }
          this.state.commitRecords(response, response.commit, staged, snapshot !== null);
          this.cluster = snapshot ?? this.cluster;
          [applied, snapshot, staged] = [response.commit, null, []];
        }
        if (applied !== undefined) {
          this.state.staleReason = response.staleReason;
        }
        if (response.renewal !== null && Number(response.renewal.heartbeatTime) === heartbeatTime) {
          scheduleHeartbeat(Math.min(response.renewal.renewAfterMs, maxHeartbeatIntervalMs));
        }
        if (response.acknowledge) {
          stream.write({ applied });
        }
        liveTime = response.staleReason === "" ? readClock() : liveTime;
        if (response.denial !== "") {
          if (applied !== undefined) {
            // A node that lacks the withdrawal must not accept the next stream.
            this.state.position = { cursor: applied.cursor, index: response.denialIndex };
          }
          this.surrenderLease(`permission denied: ${response.denial}`);
        } else if (response.moveReason !== "" || readClock() - liveTime > staleTimeoutMs) {
          return; // The lease is not surrendered, so it covers the reads until the next stream has its own.
        }
      }
    } finally {
      this.stream = undefined;
      clearTimeout(silenceTimer);
      clearTimeout(heartbeatTimer);
      stream.on("error", () => {}).cancel();
    }
  }
}
