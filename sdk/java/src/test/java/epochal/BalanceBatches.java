package epochal;

import epochal.v1.Epochal.BalanceBatch;
import epochal.v1.Epochal.BalanceResponse;
import epochal.v1.Epochal.Credit;
import epochal.v1.Epochal.GetBalanceBatch;
import epochal.v1.Epochal.GetBalanceRequest;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The client reads every balance in a batch. This lets a test forge each answer as if it had come alone. */
final class BalanceBatches {
    private static final Credit AMPLE = Credit.newBuilder().setUnits(1024).build();

    private BalanceBatches() {}

    /** Returns the batch with each answer changed. A forged one keeps the tag of the true one. */
    static BalanceBatch change(BalanceBatch batch, UnaryOperator<Object> lie) {
        var answers = batch.getAnswersList().stream().map(answer -> {
            var alone = answer.toBuilder().clearFreezeLeaves();
            answer.getFreezeLeavesList().forEach(leaf -> alone.addFreezeProof(batch.getLeaves(leaf)));
            return tagged((BalanceResponse) lie.apply(alone.build()), answer.getTag());
        });
        return of(batch.getCredit(), answers.toList());
    }

    /** Serves a stream of batches. */
    static StreamObserver<GetBalanceBatch> serve(
            StreamObserver<BalanceBatch> responses, Function<GetBalanceRequest, BalanceResponse> answer) {
        responses.onNext(of(AMPLE, List.of()));
        return new StreamObserver<>() {
            @Override
            public void onNext(GetBalanceBatch batch) {
                var answers = batch.getCallsList().stream().map(call -> tagged(answer.apply(call), call.getTag()));
                responses.onNext(of(AMPLE, answers.toList()));
            }

            @Override
            public void onError(Throwable cause) {
                // The client has gone.
            }

            @Override
            public void onCompleted() {
                responses.onCompleted();
            }
        };
    }

    private static BalanceResponse tagged(BalanceResponse answer, long tag) {
        return answer.toBuilder().setTag(tag).build();
    }

    private static BalanceBatch of(Credit credit, List<BalanceResponse> answers) {
        var batch = BalanceBatch.newBuilder().setCredit(credit);
        for (BalanceResponse answer : answers) {
            var shared = answer.toBuilder().clearFreezeProof();
            for (var leaf : answer.getFreezeProofList()) {
                if (!batch.getLeavesList().contains(leaf)) {
                    batch.addLeaves(leaf);
                }
                shared.addFreezeLeaves(batch.getLeavesList().indexOf(leaf));
            }
            batch.addAnswers(shared);
        }
        return batch.build();
    }
}
