package epochal.ledger;

import java.math.BigInteger;

/**
 * Both legs of a hold with a counter-transfer: the account and the amount that it must pay, and the price. Take them
 * from your own record of the deal. Copied from the hold, they are whatever its payer chose.
 */
public record Exchange(long to, BigInteger amount, CounterTransfer counter) {}
