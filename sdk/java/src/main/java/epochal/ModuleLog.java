package epochal;

import java.lang.System.Logger.Level;
import java.util.regex.Matcher;
import org.xipki.pkcs11.wrapper.Logger;

/** Takes the PKCS#11 wrapper's messages, which it would otherwise print among the program's own output. */
final class ModuleLog implements Logger {
    private static final System.Logger LOG = System.getLogger("epochal");

    @Override
    public void error(String format, Object... values) {
        log(Level.ERROR, format, values);
    }

    @Override
    public void warn(String format, Object... values) {
        log(Level.WARNING, format, values);
    }

    @Override
    public void info(String format, Object... values) {
        log(Level.DEBUG, format, values);
    }

    @Override
    public void debug(String format, Object... values) {
        log(Level.TRACE, format, values);
    }

    @Override
    public void trace(String format, Object... values) {
        log(Level.TRACE, format, values);
    }

    @Override
    public boolean isWarnEnabled() {
        return LOG.isLoggable(Level.WARNING);
    }

    @Override
    public boolean isInfoEnabled() {
        return LOG.isLoggable(Level.DEBUG);
    }

    @Override
    public boolean isDebugEnabled() {
        return LOG.isLoggable(Level.TRACE);
    }

    @Override
    public boolean isTraceEnabled() {
        return LOG.isLoggable(Level.TRACE);
    }

    private static void log(Level level, String format, Object... values) {
        if (LOG.isLoggable(level)) {
            String text = format;
            for (Object value : values) {
                text = text.replaceFirst("\\{}", Matcher.quoteReplacement(String.valueOf(value)));
            }
            LOG.log(level, text);
        }
    }
}
