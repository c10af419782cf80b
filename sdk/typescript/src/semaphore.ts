/** Lets a limited number of tasks run at a time, in the order of their arrival. */
export class Semaphore {
  /** Each returns false if its task has given up. */
  readonly #waiters: (() => boolean)[] = [];

  constructor(private freeCount: number) {}

  /** Returns false if no slot was free within `timeoutMs`. Otherwise the caller must call `release`. */
  async acquire(timeoutMs: number): Promise<boolean> {
    if (this.freeCount > 0) {
      this.freeCount--;
      return true;
    }
    return new Promise((resolve) => {
      let isWaiting = true;
      const timer = setTimeout(() => resolve((isWaiting = false)), timeoutMs);
      this.#waiters.push(() => {
        clearTimeout(timer);
        resolve(true);
        return isWaiting;
      });
    });
  }

  release(): void {
    for (let grantSlot; (grantSlot = this.#waiters.shift()); ) if (grantSlot()) return;
    this.freeCount++;
  }
}
