package epochal;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a test that shows one of the known issues. It still runs, and fails once its body passes, so that a
 * fix must take the mark away. With {@code EPOCHAL_SHOW_BUGS} set, the mark has no effect.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.Inverter.class)
@interface ExpectedFailure {
    /** Which bug the test shows. */
    String value();

    /** Words of the failure that only this bug can cause. A test that fails in any other way still fails. */
    String failsWith();

    final class Inverter implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            if (System.getenv("EPOCHAL_SHOW_BUGS") != null) {
                test.proceed();
                return;
            }
            ExpectedFailure mark = method.getExecutable().getAnnotation(ExpectedFailure.class);
            String fixed = mark.value() + " no longer shows: remove this mark";
            Throwable failure = assertThrows(Throwable.class, test::proceed, fixed);
            if (!failure.toString().contains(mark.failsWith())) {
                throw failure;
            }
        }
    }
}
