# R5001. Python's errors broke pools of processes

**Found by** a tester who tried other projects' bug reports.

**How it showed.** One `SequenceTaken` in a worker hung a `multiprocessing.Pool`, and a later payment's result never came.

**Cause.** Unpickling passes an error's `args` to its constructor, and several constructors take other arguments.

**Fix.** The base class pickles `args` and the fields, and calls no constructor. It costs nothing.

**Test.** `test_every_error_survives_pickling`.
