/* MPI for the ranks of programs.py, which have no other binding. */
#include <mpi.h>
#include <stddef.h>

void begin(void) { MPI_Init(NULL, NULL); }
void barrier(void) { MPI_Barrier(MPI_COMM_WORLD); }
void gather(const float *own, int count, float *all) {
    MPI_Gather(own, count, MPI_FLOAT, all, count, MPI_FLOAT, 0, MPI_COMM_WORLD);
}
double longest(double seconds) {
    MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    return seconds;
}
void end(void) { MPI_Finalize(); }
