import { createHash } from "node:crypto";

/** A seeded stream of choices. Each concurrent task has its own, so scheduling does not change the draws. */
export class Random {
  private drawCount = 0;

  constructor(private readonly seed: string) {}

  forkStream(): Random {
    return new Random(`${this.seed}/${this.drawCount++}`);
  }

  /** Returns a number in [0, 1). */
  drawFraction(): number {
    return (
      createHash("sha256")
        .update(`${this.seed}:${this.drawCount++}`)
        .digest()
        .readUInt32BE() /
      2 ** 32
    );
  }

  /** Chooses uniformly, or with `skew` above 1 in favor of the first items. */
  chooseItem<T>(items: readonly T[], skew = 1): T {
    const item = items[Math.floor(this.drawFraction() ** skew * items.length)];
    if (item === undefined) throw new Error("items is empty");
    return item;
  }
}
