# 1392. The treasurer's page counts when it is asked

**Problem.** A treasurer had no positions, no open holds and no search, and a balance read `502041143`.

**Flows.** A proved statement at each refresh would read the whole day again. Sums in the stream's own commit would cost every payment something, for a page that few have open. So a request counts the events since the last one, and stores the sums with their cursor.
After a long absence the page says that it is still counting. Slots are quarters of an hour, so that any time zone's midnight is an edge.

**Search.** References have an index. Names are sealed, and an index of them would put in the store what the log hides. So other text is looked for in the latest 5,000 events, which took 0.6 s in a debug build when all were sealed.

**What looking at it found,** after the browser's tests had passed: a long amount broke across two lines in the middle of its digits, and a search by name showed a settled payment as "held", since only its first step has the name. A hold now has one row, with its ending.
