"""A laser drives a wake in a plasma, in fbpic, with a moving window. Nothing here knows of Headrace."""

from fbpic.lpa_utils.laser import GaussianLaser, add_laser_pulse
from fbpic.main import Simulation
from fbpic.utils.random_seed import set_random_seed
from scipy.constants import c, e, m_e

NZ, NR, DZ, DR = 256, 24, 0.08e-6, 0.375e-6
DENSITY = 2e25
WAKE_RADIUS = 16  # cells; nothing happens beyond
THINNING = 15  # one electron in so many is looked at

# What multiplies each array to make it of order one. For the electrons' fields, that is the kick of a step.
SCALES = {
    "fields": {"Ez": 2e-11, "Er": 2e-11, "rho": 1 / (e * DENSITY)},
    "electrons": {
        **dict.fromkeys(("ux", "uy", "uz"), 1.0),
        **dict.fromkeys(("Ex", "Ey", "Ez"), e * DZ / (m_e * c**2)),
        **dict.fromkeys(("Bx", "By", "Bz"), e * DZ / (m_e * c)),
    },
}


class Wakefield:
    def __init__(self, a0, seed):
        set_random_seed(seed)
        self.sim = Simulation(
            NZ, NZ * DZ, NR, NR * DR, Nm=2, dt=DZ / c, n_order=8,
            boundaries={"z": "open", "r": "reflective"}, n_damp={"z": 32, "r": 32},
        )  # fmt: skip
        self._electrons = self.sim.add_new_species(q=-e, m=m_e, n=DENSITY, p_nz=1, p_nr=1, p_nt=4)
        self._electrons.track(self.sim.comm)
        add_laser_pulse(self.sim, GaussianLaser(a0, waist=4e-6, tau=8e-15, z0=NZ * DZ - 5e-6))
        self.sim.set_moving_window(v=c)

    @property
    def first_cell(self):
        """How far the window has moved."""
        return round(self.sim.fld.interp[0].zmin / DZ) + self._margin

    def fields(self, ghosts):
        """Views of fbpic's axisymmetric mode, which is complex, with so many more cells at each end in z."""
        self.sim.fld.spect2interp("rho_prev")  # as fbpic's own diagnostics do
        z = slice(self._margin - ghosts, self._margin + NZ + ghosts)
        return {name: getattr(self.sim.fld.interp[0], name)[z, :WAKE_RADIUS] for name in SCALES["fields"]}

    def electrons(self):
        """fbpic's momenta, the fields at each electron, and which electron it is."""
        arrays = {name: getattr(self._electrons, name) for name in SCALES["electrons"]}
        arrays["id"] = self._electrons.tracker.id
        followed = arrays["id"] % THINNING == 0  # by id, since an electron's row changes
        return {name: array[followed] for name, array in arrays.items()}

    @property
    def _margin(self):
        """fbpic's guard and damping cells, at each end."""
        return (self.sim.fld.interp[0].Nz - NZ) // 2
