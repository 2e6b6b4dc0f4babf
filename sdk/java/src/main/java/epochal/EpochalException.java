package epochal;

/** Why a call has no verified answer. A refusal by the ledger is no exception, but the outcome in a receipt. */
public abstract sealed class EpochalException extends RuntimeException
        permits CalledOffException,
                DeclinedException,
                KeyReusedException,
                KeyUnusableException,
                MalformedException,
                OutcomeUnknownException,
                SealException,
                SequenceTakenException,
                VerificationException {
    EpochalException(String message) {
        super(message);
    }
}
