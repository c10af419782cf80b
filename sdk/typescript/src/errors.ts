/** The base of this package's errors. */
export class SnownetError extends Error {
  override name = this.constructor.name;
}

/** More than half of the endpoints refused the request with the API error `code`. The call had no effect. */
export class RefusedError extends SnownetError {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(`${code}: ${message}`);
  }
}

/** No endpoint gave a confirmed answer to a read within the timeout. */
export class UnavailableError extends SnownetError {}

/** A transaction has no final answer, and may still take effect. Submit the same one again. */
export class OutcomeUnknownError extends SnownetError {}

/**
 * A recovery or a restore dropped a block of which the client had an answer. A submission may still take effect.
 * If it has dropped the block of a statement's cursor, drop the entries above `commonHeight`, and continue at `resumeCursor`.
 */
export class ChainReplacedError extends SnownetError {
  constructor(
    message?: string,
    readonly resumeCursor?: string,
    readonly commonHeight = 0,
  ) {
    super(message);
  }
}
