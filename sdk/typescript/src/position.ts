// Remembers the latest block of which a client had a confirmed answer.

function parsePosition(position: string): { height: number; epoch: number } {
  const match = /^(\d+):[0-9a-f]{64}:(\d+)$/.exec(position);
  if (!match) throw new RangeError(`position is "${position}"; expected HEIGHT:BLOCK_ID:EPOCH`);
  return { height: Number(match[1]), epoch: Number(match[2]) };
}

export class PositionTracker {
  constructor(public position: string | undefined) {
    if (position !== undefined) parsePosition(position);
  }

  /**
   * Advances to `answered`, from a node that has `checked`. Returns false if that may be another chain than the tracker's.
   * If a concurrent request has moved the tracker, the node has not checked that position. Only one epoch then implies one chain.
   * Throws for an answer from before `checked`, which no node gives.
   */
  addAnswer(checked: string | undefined, answered: string): boolean {
    const { height, epoch } = parsePosition(answered);
    if (checked !== undefined && height < parsePosition(checked).height) throw new RangeError(`the answer is at position ${answered}; expected ${checked} or later`);
    if (this.position === undefined) {
      if (checked === undefined) this.position = answered;
      return checked === undefined;
    }
    const current = parsePosition(this.position);
    if (this.position !== checked && this.position !== answered && (epoch !== current.epoch || height === current.height)) return false;
    if (height > current.height) this.position = answered;
    return true;
  }
}
