# Crowded steps, and slow notes
