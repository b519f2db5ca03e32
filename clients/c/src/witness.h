/* Tells a freeze from a sleep, as producer/witness.py does. All of a process's calls share one thread. */
#pragma once

#define GRACE_S 0.05

double hr_begin_witness(void); /* returns `hr_frozen_s` */
void hr_end_witness(void);

/* A running total, less GRACE_S of each freeze. It means something only between those two. */
double hr_frozen_s(void);

/* For the child of a fork, which has no such thread. */
void hr_forget_witness(void);
