# A fleet on separate machines

**Question.** What does an exchange cost in a cell, how long do a dead machine and the addition or removal of one delay messages, and does capacity grow from 6 to 24 machines?
One machine cannot answer that: 37 relay processes starved it at a twelfth of the load of 12 cells, and a fleet's machines fail silently and have packet limits of their own.
