// The records of a mirror, and the rules that say whether a read may use them.
import { uptime } from "node:os";
import { crc32 } from "node:zlib";
import type { Digest, MirrorRecord, Position, Renewal, StalenessBound, SubscribeResponse } from "./protocol.js";

/** readClock is early by less than this. */
const clockResolutionMs = 10;
const maxEarlyExpiryMs = 1000;

/** Returns the milliseconds since boot. Unlike process.hrtime, that counts a suspend. */
export function readClock(): number {
  return Math.round(uptime() * 1000);
}

export interface ReadResult {
  /** Undefined if the key is absent. */
  value: Buffer | undefined;
  version: bigint;
  cursor: bigint;
  isStale: boolean;
}

/** A map of records with their digest. */
class RecordMap {
  /** Latin-1 maps each byte of a key to one character. */
  private readonly records = new Map<string, MirrorRecord>();
  private checksum = 0;

  getRecord(key: Buffer): MirrorRecord | undefined {
    return this.records.get(key.toString("latin1"));
  }

  applyChange(change: MirrorRecord): void {
    this.checksum = (this.checksum - computeChecksum(this.getRecord(change.key)) + computeChecksum(change)) >>> 0;
    if (change.deleted) {
      this.records.delete(change.key.toString("latin1"));
    } else {
      // The copies keep the record from retaining its whole response.
      const record = { ...change, key: Buffer.from(change.key), value: Buffer.from(change.value) };
      this.records.set(change.key.toString("latin1"), record);
    }
  }

  getDigest(): Digest {
    return { recordCount: String(this.records.size), checksum: this.checksum };
  }
}

function computeChecksum(record: MirrorRecord | undefined): number {
  if (record === undefined || record.deleted) {
    return 0;
  }
  const version = Buffer.alloc(8);
  version.writeBigUInt64LE(BigInt(record.version));
  return crc32(version, crc32(record.key));
}

function hasPrefix(key: Buffer, prefix: Buffer): boolean {
  return key.subarray(0, prefix.length).equals(prefix);
}

export class MirrorState {
  position: Position | undefined;
  staleReason = "";
  private records = new RecordMap();
  private bounds: StalenessBound[] = [];
  private renewal: (Renewal & { receiveTime: number }) | undefined;
  private leaseEnd = -Infinity;
  private safeTime = -Infinity;
  private refusal = "the mirror has no lease yet";

  constructor(private readonly prefixes: Buffer[]) {}

  /** Applies the commit of response. No read runs meanwhile, because the method is synchronous. */
  commitRecords(response: SubscribeResponse, commit: Position, staged: MirrorRecord[], isSnapshot: boolean): void {
    const records = isSnapshot ? new RecordMap() : this.records;
    for (const change of staged) {
      records.applyChange(change);
    }
    const { recordCount, checksum } = records.getDigest();
    if (isSnapshot && (recordCount !== response.digest?.recordCount || checksum !== response.digest.checksum)) {
      throw new Error("the snapshot does not match its digest");
    }
    this.records = records;
    this.position = commit;
    this.bounds = response.bounds?.bounds ?? this.bounds;
    this.refusal = "the mirror's lease has ended";
    if (response.renewal !== null) {
      const heartbeatTime = Number(response.renewal.heartbeatTime);
      this.renewal = { ...response.renewal, receiveTime: readClock() + clockResolutionMs };
      this.leaseEnd = Math.max(this.leaseEnd, heartbeatTime + response.renewal.leaseMs);
      this.safeTime = Math.max(this.safeTime, heartbeatTime - Number(response.renewal.safeTimeAgeMs ?? Infinity));
    }
  }

  /** Makes every read fail with reason, until a commit brings a new lease. */
  dropLease(reason: string): void {
    this.leaseEnd = this.safeTime = -Infinity;
    this.refusal = reason;
  }

  getDigest(): Digest {
    return this.records.getDigest();
  }

  /** Throws unless the mirror may answer. An error never means that key is absent. */
  readKey(key: Buffer): ReadResult {
    const now = readClock() + clockResolutionMs;
    if (now >= this.leaseEnd || this.renewal === undefined || this.position === undefined) {
      throw new Error(this.refusal);
    }
    if (!this.prefixes.some((prefix) => hasPrefix(key, prefix))) {
      throw new Error(`key ${key} is outside the mirror's prefixes`);
    }
    for (const bound of this.bounds) {
      if (hasPrefix(key, bound.prefix) && now - this.safeTime >= Number(bound.maxStalenessMs)) {
        throw new Error(`the mirror may be further behind than the max-staleness of ${bound.maxStalenessMs} ms`);
      }
    }
    const stored = this.records.getRecord(key);
    const record = stored !== undefined && hasExpired(stored, this.renewal, now) ? undefined : stored;
    return {
      value: record?.value,
      version: BigInt(record?.version ?? 0),
      cursor: BigInt(this.position.cursor),
      isStale: this.staleReason !== "" || now >= Number(this.renewal.heartbeatTime) + this.renewal.liveMs,
    };
  }
}

/** now is the latest time that the clock may have. */
function hasExpired(record: MirrorRecord, renewal: Renewal & { receiveTime: number }, now: number): boolean {
  if (record.ttlDeadlineMs === undefined) {
    return false;
  }
  const deadline = Number(record.ttlDeadlineMs);
  const lower = Number(renewal.minTtlClockMs) + 0.999 * (now - clockResolutionMs - renewal.receiveTime);
  const upper = Number(renewal.maxTtlClockMs ?? Infinity) + 1.001 * (now - Number(renewal.heartbeatTime));
  if (lower < deadline && deadline <= upper && upper - lower >= maxEarlyExpiryMs) {
    throw new Error(`the TTL of key ${record.key} may have passed`);
  }
  return deadline <= upper;
}
