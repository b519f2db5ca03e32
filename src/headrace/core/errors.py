"""`HeadraceError`, the one exception of our own that users catch."""


class HeadraceError(Exception):
    """Something that the user must put right. The message is one sentence that names the fix."""


INCOMPLETE = 3  # a keeper's exit status if the run has closed, and its own copy of it is not whole
GAVE_UP = 4  # a role's, if it has found no keeper in charge for run.give_up_s
